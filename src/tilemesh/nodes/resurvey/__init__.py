"""What the tablets and the scouts do in a later sortie, whose result is to see the map again."""
