"""Queries of the pose state and the writes of a scout."""


def get_pose_status(swarm, node_id):
    return swarm.get_node(node_id).get_status()["pose"]


def list_write_times(swarm, node_id):
    name, records = swarm.plan.get_node_name(node_id), swarm.read_history("submit")
    return [r["t"] for r in records if r["node"] == name and r["sample_count"]]
