"""An offline verifier cannot resolve the alias of a tenant's default model."""

import pytest

from tests.review.test_bundle import BUNDLE_PATH, VECTOR_DIRECTORY
from venire.protocol.policy import decode_genesis
from venire.review.bundle import BundleError, read_bundle, verify_bundle


@pytest.mark.parametrize("model", ["venire", "other"])
def test_model_mismatch_explains_only_the_alias(model):
    genesis = decode_genesis((VECTOR_DIRECTORY / "genesis.json").read_bytes())
    with pytest.raises(BundleError, match=f"expected {model}") as error:
        verify_bundle(read_bundle(BUNDLE_PATH), genesis, model=model)
    assert ("alias of the tenant's default model" in str(error.value)) == (model == "venire")
