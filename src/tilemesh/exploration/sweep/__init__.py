"""The first pass over open floors, which covers large areas before the survey looks behind things.

A sector's flags say that nothing is left in it, which takes long and several views. Scouts that
work side by side need to know sooner, and more coarsely, where another has just been.
"""
