import pytest

from farsolve_lab.evidence import Evidence


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(Evidence())
