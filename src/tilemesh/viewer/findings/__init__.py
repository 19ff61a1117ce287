"""People, low spaces and unseen spaces as one ranked list. See docs/findings.md."""
