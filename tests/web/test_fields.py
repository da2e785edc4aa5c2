"""A field at its default is in no vector, so the vectors cannot show that a parser lacks it."""

import re

import msgspec
import pytest

from venire.protocol.certificate import Reply
from venire.protocol.epochs import EpochRecord
from venire.protocol.policy import Genesis
from venire.review.bundle import Bundle
from web.build import WEB_DIRECTORY

_, SCHEMAS = msgspec.json.schema_components([Genesis, EpochRecord, Reply, Bundle])


@pytest.mark.parametrize("record_name", SCHEMAS)
def test_javascript_declares_every_field_of_the_python_record_in_order(record_name):
    names = list(SCHEMAS[record_name]["properties"])
    for path in (WEB_DIRECTORY / "src" / "protocol").glob("*.js"):
        declared_names = iter(re.findall(r"(\w+): (?:parse|create|\()", path.read_text()))
        if all(name in declared_names for name in names):
            return
    pytest.fail(f"no module has parsers for {names}")
