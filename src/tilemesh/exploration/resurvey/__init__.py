"""A later sortie's flight: a tablet plans one tour for each scout from its map, before the launch.

A tour only says where to go. The scout still flies through nothing but the space that it or its
sortie has seen, since the building may have changed.
"""
