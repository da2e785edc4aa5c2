"""The entry point of the calls that frontends and light gateways send to the main process."""

from functools import partial

from venire.feed.calls import Call, Caller, EraseRequest, Perform
from venire.gateway.admission.service import RequestService
from venire.gateway.admission.unappended import UnappendedRequests
from venire.gateway.operations import OperationService


class CallRouter:
    def __init__(
        self, requests: RequestService, unappended: UnappendedRequests, operations: OperationService
    ) -> None:
        self._requests = requests
        self._unappended = unappended
        self._operations = operations

    def handle_call(self, caller: Caller, call: Call) -> None:
        if not isinstance(call, Perform):
            self._requests.handle_call(caller, call)
        elif isinstance(call.operation, EraseRequest):
            self._unappended.bind_bulk_item(
                call.operation.request_key, partial(self._operations.handle_call, caller, call)
            )
        else:
            self._operations.handle_call(caller, call)
