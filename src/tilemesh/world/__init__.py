"""Buildings, flight plans, sensors and recordings."""
