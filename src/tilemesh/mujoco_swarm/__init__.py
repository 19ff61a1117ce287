"""A swarm in MuJoCo, behind the adapters. It needs the extra `mujoco`."""
