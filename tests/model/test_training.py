import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from tests.model.samples import CLAUSES, generate_model
from venire.model.architecture import NORMALIZATION_NUMERATOR, TARGET_LOGIT
from venire.model.datasets import NO_CATEGORY, Example
from venire.model.features import extract_buckets
from venire.model.reference import ReferenceEngine
from venire.model.training import network
from venire.model.training.network import NetworkPass
from venire.model.training.optimizer import initialize_parameters
from venire.model.training.trainer import merge_examples, train_model
from venire.model.training.weighting import (
    MAX_LABEL_WEIGHT,
    NO_CATEGORY_WEIGHT,
    compute_loss_weights,
    compute_row_weights,
)


@pytest.fixture(autouse=True)
def limit_blas_threads():
    with threadpool_limits(1):
        yield


@pytest.mark.parametrize("pattern", ["shipped", "random", "extreme"])
def test_training_forward_pass_equals_integer_reference(model, pattern):
    model = model if pattern == "shipped" else generate_model(pattern)
    texts = [b"", *CLAUSES.values()]
    tensors = {name: tensor.astype(np.float32) for name, tensor in model.weights._asdict().items()}
    inputs = [np.array(extract_buckets(text), np.intp) for text in texts]
    assert np.array_equal(
        NetworkPass(tensors, inputs).logits, ReferenceEngine(model).run_model(texts)
    )


def test_gradients_match_finite_differences_without_rounding(monkeypatch):
    class ExactNumerator:
        def __floordiv__(self, divisors):
            return NORMALIZATION_NUMERATOR / divisors

    monkeypatch.setattr(network, "NORMALIZATION_NUMERATOR", ExactNumerator())
    monkeypatch.setattr(np, "floor", np.positive)
    random = np.random.default_rng(0)
    parameters = initialize_parameters(random, row_count=40, label_count=3)
    tensors = {name: tensor.astype(np.float64) for name, tensor in parameters.items()}
    # Large enough to saturate some activations.
    tensors["embeddings"] *= 120
    inputs = [np.arange(40), np.arange(5, 30)]
    logit_gradient = random.normal(size=(2, 3))
    gradients = NetworkPass(tensors, inputs).compute_gradients(logit_gradient)
    for name, tensor in tensors.items():
        step = random.normal(0, 1e-5, tensor.shape)
        upper = NetworkPass(tensors | {name: tensor + step}, inputs).logits
        lower = NetworkPass(tensors | {name: tensor - step}, inputs).logits
        expected = ((upper - lower) * logit_gradient).sum() / 2
        # The tolerance covers unrounded states in (-1, 1), where `clip` is not the sign.
        assert (gradients[name] * step).sum() == pytest.approx(expected, rel=1e-2), name


def test_seed_determines_model():
    examples = [Example(f"word{index}", f"label_{index % 2}") for index in range(40)]
    first, second, third = (train_model(examples, epoch_count=2, seed=seed) for seed in (1, 1, 2))
    assert first.model_id == second.model_id != third.model_id


def test_no_category_example_lowers_logits_of_similar_text():
    positives = [
        Example(f"{text} {index}", label)
        for index in range(4)
        for text, label in (("liable for damages", "liability"), ("governed by law", "law"))
    ]
    # An epoch takes 8 negatives, so the similar one must be selected by its logits.
    unrelated = [Example(f"notice{index}", NO_CATEGORY) for index in range(200)]
    text = "indemnify and be liable for damages"
    baseline, trained = (
        ReferenceEngine(train_model([*positives, *unrelated, *extra], epoch_count=4))
        for extra in ([], [Example(text, NO_CATEGORY)])
    )
    assert list(trained.model.manifest.labels) == ["law", "liability"]
    ((_, baseline_logit),), ((_, logit),) = (
        engine.run_model([text.encode()]) for engine in (baseline, trained)
    )
    assert logit < baseline_logit - TARGET_LOGIT / 10


def test_repeated_text_gets_every_label():
    pairs = [("x", "a"), ("y", NO_CATEGORY), ("x", "b"), ("x", NO_CATEGORY)]
    texts, targets = merge_examples([Example(*pair) for pair in pairs], ["a", "b"])
    assert (texts, targets.tolist()) == ([b"x", b"y"], [[True, True], [False, False]])


def test_rare_labels_and_predictive_features_get_larger_weights():
    targets = np.array([[True, False]] * 19 + [[False, True], [False, False]])
    expected = [10 / 19, MAX_LABEL_WEIGHT, NO_CATEGORY_WEIGHT]
    assert compute_loss_weights(targets)[-3:, 0].tolist() == expected
    text_rows = [np.array([0, 1]), np.array([0, 2])]
    shared, first, second = compute_row_weights(text_rows, np.eye(2, dtype=bool), row_count=3)
    assert shared < 1 < first == pytest.approx(second)
