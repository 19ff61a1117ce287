"""Exports in map coordinates, for QGIS, ATAK and the like."""
