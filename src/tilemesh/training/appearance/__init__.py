"""Pretraining of the appearance network and of its entropy model."""
