"""The generator of damaged parking structures."""
