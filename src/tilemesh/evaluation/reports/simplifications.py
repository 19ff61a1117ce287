"""The ways in which a scenario is easier than a real mission."""

from tilemesh.scenario.schema import Scenario


def list_simplifications(scenario: Scenario) -> tuple[str, ...]:
    radio, sensor = scenario.radio, scenario.sensor
    is_rendered = scenario.building.kind != "recording"
    conditions = {
        "flights planned from the true building": is_rendered and not scenario.swarm.is_exploring,
        "unlimited flight time": is_rendered and scenario.swarm.flight_time_s is None,
        "no textures": scenario.building.kind == "parking" and not scenario.building.textures,
        "no radio collisions": not radio.shared_channel,
        "no shadowing": not radio.shadowing_m,
        "no attenuation by walls": radio.model == "range",
        "no attitude noise": is_rendered and not sensor.attitude_noise_deg,
        "no depth dropout": is_rendered and not sensor.dropout,
        "no depth outliers": is_rendered and not sensor.outliers,
        "rays beyond the range read as free": is_rendered and sensor.far_reading == "free",
        "no pose drift": not sensor.has_drift,
    }
    return tuple(name for name, applies in conditions.items() if applies)
