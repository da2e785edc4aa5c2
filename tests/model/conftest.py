import pytest

from venire.model.engine import Engine
from venire.model.weights import load_model


@pytest.fixture(scope="session")
def model():
    return load_model()


@pytest.fixture(scope="session")
def engine(model):
    return Engine(model)
