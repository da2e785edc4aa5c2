# The client raised TypeError for NumPy's strings, and AttributeError for integer IDs

**Found by** an independent tester, a model, as a lead.

**Symptom.** `infer_many` failed for the elements of a NumPy array of strings. An integer ID or a missing value (NaN) gave an error that named neither field nor index.

**Cause.** msgspec encodes no subclass of `str`, and the check of limits assumed the type.

**Fix.** `infer` and `infer_many` convert such strings and integers to the built-in types. An ID or text of another type raises `InvalidRequestError` before anything
is sent. An integer ID is not converted, because the reply's ID would then not equal the caller's.

**Tests.** `test_numpy_values_are_submitted_as_builtin_values`, `test_value_of_another_type_is_named_before_any_request` and
`test_integer_id_is_an_invalid_request` in `tests/client/test_client.py`.

**Cost.** Four type checks per request.
