"""Resolves the names and IDs by which requests choose a model."""

import re

from venire.feed.errors import UnavailableError
from venire.protocol.api import InvalidRequestError, ModelDescription
from venire.protocol.policy import DEFAULT_MODEL_ALIAS, Policy
from venire.tenancy.tenants import Tenant


class UnknownModelError(InvalidRequestError):
    """The policy lists no model with a name or ID."""


class ModelCatalog:
    def __init__(
        self, policy: Policy, *, is_current: bool, previous: "ModelCatalog | None" = None
    ) -> None:
        self._is_current = is_current
        self._policy = policy
        self.manifests = {manifest.compute_model_id(): manifest for manifest in policy.models}
        self._names = {key: policy.get_model_name(key) or key.hex() for key in self.manifests}
        self._model_ids = {key.hex(): key for key in self.manifests}
        self._model_ids |= {name: key for key, name in self._names.items()}
        # Includes the names of the earlier policies that this process has seen.
        self._last_model_ids: dict[str, bytes] = (
            previous._last_model_ids if previous else {}
        ) | self._model_ids

    def is_explicit(self, reference: str | None) -> bool:
        return reference in self._model_ids

    def find_unlisted_model_id(self, reference: str) -> bytes | None:
        """Return the ID that `reference` spells out or last named, or None if it is unknown."""
        if re.fullmatch("[0-9a-f]{64}", reference):
            return bytes.fromhex(reference)
        return self._last_model_ids.get(reference)

    def find_model_id(self, reference: str | None, tenant: Tenant) -> bytes:
        """Return the model with the name or hex ID `reference`, or else the tenant's default."""
        if reference in (None, DEFAULT_MODEL_ALIAS) and not self.is_explicit(reference):
            reference = self._get_default_reference(tenant)
        if reference not in self._model_ids:
            if not self._is_current:
                raise UnavailableError("the gateway is catching up, and may not know the model yet")
            raise UnknownModelError(
                f"unknown model {reference!r:.80}; the models are {', '.join(self._names.values())}"
            )
        return self._model_ids[reference]

    def describe_model(self, model_id: bytes, tenant: Tenant) -> ModelDescription:
        return ModelDescription(
            id=self._names[model_id],
            model_id=model_id.hex(),
            is_default=self._model_ids.get(self._get_default_reference(tenant)) == model_id,
            segments_per_committee=self._policy.get_span(model_id),
            manifest=self.manifests[model_id],
        )

    def _get_default_reference(self, tenant: Tenant) -> str:
        return tenant.default_model or next(iter(self._model_ids))
