"""Images, lenses and poses of real cameras, for recordings and for live sensors."""
