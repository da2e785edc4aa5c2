"""Optional content (ISO 32000-1, section 8.11), which PDFium's text layer does not evaluate."""

from collections.abc import Iterator
from io import BytesIO
from typing import Any, Final

from pypdf import PdfWriter
from pypdf.errors import PyPdfError
from pypdf.generic import ArrayObject, DictionaryObject, NameObject, NumberObject, StreamObject

from venire.review.errors import DocumentError
from venire.review.extraction.pdf_objects import HIDDEN_LAYER_KEY

_HIDDEN_ANNOTATION_FLAG: Final = 2
# pypdf does not check the types of a file's objects.
PARSE_ERRORS: Final = (
    PyPdfError,
    AssertionError,
    AttributeError,
    LookupError,
    RecursionError,
    TypeError,
    ValueError,
)


def mark_hidden_layers(content: bytes) -> bytes | None:
    """Return a copy of an unencrypted file, or None if its default view shows every layer.

    In the copy, each hidden layer has HIDDEN_LAYER_KEY, and its XObjects and annotations are blank.
    """
    try:
        writer = PdfWriter(clone_from=BytesIO(content))
        view = _DefaultView(_get_entry(writer.root_object, "/OCProperties", "/D"))
        hidden_count = sum(
            _apply_view(item, view) for item in _iterate_dictionaries(writer.root_object)
        )
        if hidden_count == 0:
            return None
        writer.write(buffer := BytesIO())
    except PARSE_ERRORS as error:
        raise DocumentError(f"the file's layers are damaged: {str(error)!r:.200}") from error
    return buffer.getvalue()


class _DefaultView:
    """The layers that a viewer shows when it opens the file. Equal layers can be distinct."""

    def __init__(self, configuration: Any) -> None:
        self._base_state = _get_entry(configuration, "/BaseState") != "/OFF"
        self._states = {
            id(layer): key == "/ON"
            for key in ("/ON", "/OFF")
            for layer in _list_dictionaries(_get_entry(configuration, key))
        }
        for usage in _list_dictionaries(_get_entry(configuration, "/AS")):
            if _get_entry(usage, "/Event") == "/View":
                for layer in _list_dictionaries(_get_entry(usage, "/OCGs")):
                    if state := _get_entry(layer, "/Usage", "/View", "/ViewState"):
                        self._states[id(layer)] = state != "/OFF"

    def is_visible(self, condition: Any) -> bool:
        """`condition` is a layer, a membership dictionary or a visibility expression."""
        if isinstance(condition, ArrayObject):
            operator, *operands = (item.get_object() for item in condition)
            states = list(map(self.is_visible, operands))
            return {"/And": all(states), "/Or": any(states), "/Not": not any(states)}[operator]
        if _get_entry(condition, "/Type") != "/OCMD":
            return bool(self._states.get(id(condition), self._base_state))
        if expression := _get_entry(condition, "/VE"):
            return self.is_visible(expression)
        states = list(map(self.is_visible, _list_dictionaries(_get_entry(condition, "/OCGs"))))
        policies = {"/AllOn": all(states), "/AnyOff": not all(states), "/AllOff": not any(states)}
        return not states or policies.get(_get_entry(condition, "/P"), any(states))


def _apply_view(item: DictionaryObject, view: _DefaultView) -> int:
    """Mark what `view` hides of an XObject, annotation or resource dictionary, and count it."""
    properties = _get_entry(item, "/Properties")
    layers = [
        layer
        for name in (properties if isinstance(properties, DictionaryObject) else ())
        if _get_entry(layer := _get_entry(properties, name), "/Type") in ("/OCG", "/OCMD")
        and not view.is_visible(layer)
    ]
    for layer in layers:
        layer[NameObject(f"/{HIDDEN_LAYER_KEY}")] = NumberObject(1)
    condition = _get_entry(item, "/OC")
    if not isinstance(condition, DictionaryObject) or view.is_visible(condition):
        return len(layers)
    if isinstance(item, StreamObject):
        # PDFium skips an XObject of an unknown subtype.
        item[NameObject("/Subtype")] = NameObject(f"/{HIDDEN_LAYER_KEY}")
    else:
        item[NameObject("/F")] = NumberObject(_HIDDEN_ANNOTATION_FLAG)
    return len(layers) + 1


def _iterate_dictionaries(root: DictionaryObject) -> Iterator[DictionaryObject]:
    pending: list[Any] = [root]
    visited_ids = set()
    while pending:
        item = pending.pop().get_object()
        if isinstance(item, ArrayObject | DictionaryObject) and id(item) not in visited_ids:
            visited_ids.add(id(item))
            pending += item if isinstance(item, ArrayObject) else item.values()
            if isinstance(item, DictionaryObject):
                yield item


def _get_entry(item: Any, *keys: str) -> Any:
    for key in keys:
        item = item[key] if isinstance(item, DictionaryObject) and key in item else None
    return item


def _list_dictionaries(value: Any) -> list[DictionaryObject]:
    items = [item.get_object() for item in value] if isinstance(value, ArrayObject) else [value]
    return [item for item in items if isinstance(item, DictionaryObject)]
