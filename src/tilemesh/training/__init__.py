"""Pretraining of the shipped weights."""
