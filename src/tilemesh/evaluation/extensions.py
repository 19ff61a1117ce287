"""Checks that a scenario's merge rule and radio model are installed, before any work starts."""

from tilemesh.model.merge_rules import load_merge_rule
from tilemesh.runtime.radio_models import load_radio_model
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario


def check_extensions(scenario: Scenario) -> None:
    """Raise ScenarioError unless `merge.rule` and `radio.model` can be loaded."""
    load_radio_model(scenario.radio.model)
    try:
        load_merge_rule(scenario.merge.rule)
    except ValueError as error:
        raise ScenarioError(str(error)) from error
