"""Scoring, audit, replay and reports."""
