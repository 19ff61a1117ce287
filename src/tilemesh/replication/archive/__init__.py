"""The tablets' copies of the shards' logs, which outlast the drones. See docs/incidents.md."""
