# Textures

Sensors saw one colour per face, so no score could tell a detailed map from a blurred one. Generated buildings and meshes now share one texture sampler, and targets, figures and bay numbers are decals, which change no geometry.
