"""Writers of synthetic recordings."""
