import jsonschema
import openapi_spec_validator
from prometheus_client.parser import text_string_to_metric_families

from tests.api.harness import Caller, generate_id
from tests.api.test_invalid_input import VALID_BODIES


def test_every_operation_matches_the_openapi_document(shared_cluster, caller):
    document = caller.send_request("GET", "/openapi.json").decode_json()
    openapi_spec_validator.validate(document)

    def validate_value(value, content):
        schema = content["schema"] | {"components": document["components"]}
        jsonschema.Draft202012Validator(schema).validate(value)

    anonymous_caller = Caller(shared_cluster.gateway_urls[0])
    paths = {
        path.format(request_id="fuzz", model="venire"): item
        for path, item in document["paths"].items()
    }
    assert VALID_BODIES.keys() < paths.keys()
    for path, operations in paths.items():
        method, operation = next(iter(operations.items()))
        if body := VALID_BODIES.get(path):
            validate_value(body, operation["requestBody"]["content"]["application/json"])
        arguments = (method.upper(), path + "?count=40", body)
        is_protected = anonymous_caller.send_request(*arguments).status == 401
        assert is_protected == bool(operation["security"]), path
        response = caller.send_request(*arguments)
        # This network has no model for these routes.
        is_unserved = path.endswith(("/embeddings", "/rerank", "/tokenize"))
        expected_status = 400 if is_unserved else 403 if path == "/v1/operator/entries" else 200
        assert response.status == expected_status, path
        description = operation["responses"]["200" if response.status == 200 else "default"]
        content_type = response.headers.get_content_type()
        for value in response.decode_lines() if "json" in content_type else [""]:
            validate_value(value, description["content"][content_type])


def test_metrics_count_requests_stages_and_errors(caller):
    def read_samples():
        caller.count_bound_requests()
        text = caller.send_request("GET", "/metrics").body.decode()
        return {
            (sample.name, *sample.labels.values()): sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
        }

    before = read_samples()
    caller.submit_text(generate_id())
    caller.read_reply(generate_id())
    after = read_samples()
    for key in (
        ("venire_certified_total",),
        ("venire_gateway_requests_total",),
        ("venire_gateway_responses_total", "404"),
        ("venire_gateway_stage_duration_seconds_count", "check"),
    ):
        assert after[key] - before.get(key, 0) == 1, key
    assert after["venire_gateway_ready",] == 1


def test_dashboard_embeds_its_assets_and_forbids_others(caller):
    response = caller.send_request("GET", "/")
    assert response.headers["Content-Security-Policy"].startswith("default-src 'none'")
    assert b"pollOverview()" in response.body
    assert caller.send_request("HEAD", "/").headers["Content-Length"] == str(len(response.body))
