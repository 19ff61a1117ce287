"""The mission as Foxglove scene entities, live or in an MCAP file. See docs/foxglove.md."""
