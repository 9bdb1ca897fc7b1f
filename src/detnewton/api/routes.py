"""The HTTP API's route table and query parameters, shared by the server and the OpenAPI description."""

import enum
from typing import Annotated

import msgspec
from msgspec import Meta

from detnewton.api import (
    MAX_LIST_LENGTH,
    MAX_VERSION,
    BootstrapRequest,
    BootstrapStatus,
    ClusterStatus,
    ForgetRequest,
    Health,
    ModelDeleted,
    ModelList,
    PreloadRequest,
    PruneReport,
    PruneRequest,
    ReplicaSetRequest,
    ReplicaSetStatus,
    RetrainCreated,
    RetrainList,
    RetrainRequest,
    RetrainStatus,
    ScheduleStatus,
    SiteRequest,
    SnapshotList,
    SnapshotName,
    SuspendedSites,
    VersionList,
    VersionRequest,
    WorkerList,
)
from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RoundSummary
from detnewton.formats.settings import DEFAULT_MODEL, ModelName
from detnewton.model import Model


class Access(enum.StrEnum):
    PUBLIC = "public"
    READER = "reader"
    """A reader or an operator token."""
    OPERATOR = "operator"


class NoQuery(msgspec.Struct, frozen=True):
    pass


class WriteQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    revision: (
        Annotated[
            int,
            Meta(ge=0, le=MAX_VERSION, description="From `/readyz`. A write that would undo a later change fails."),
        ]
        | None
    ) = None


class ScheduleQuery(msgspec.Struct, frozen=True):
    model: ModelName = DEFAULT_MODEL


class ModelWriteQuery(WriteQuery, frozen=True, forbid_unknown_fields=True):
    model: ModelName = DEFAULT_MODEL


class ModelDeletionQuery(WriteQuery, frozen=True, kw_only=True, forbid_unknown_fields=True):
    model: ModelName


class VersionQuery(msgspec.Struct, frozen=True):
    after: Annotated[int, Meta(ge=0, le=MAX_VERSION, description="Answer only with a higher version.")] | None = None
    wait: Annotated[float, Meta(ge=0, description="Seconds to wait for such a version; capped at 300.")] = 0.0


class ModelQuery(VersionQuery, frozen=True):
    model: ModelName = DEFAULT_MODEL


class PublishedModelQuery(ModelQuery, frozen=True):
    allow_unconfirmed: Annotated[
        bool, Meta(description="Without a quorum, answer with the last known model and `X-Detnewton-Unconfirmed`.")
    ] = False


class NumberedModelQuery(VersionQuery, frozen=True):
    model: Annotated[ModelName, Meta(description="Answer 404 if the version is another model's.")] | None = None


class RetrainQuery(msgspec.Struct, frozen=True):
    after: Annotated[str, Meta(description="Wait until `cursor` differs from this value.")] | None = None
    wait: Annotated[
        float, Meta(ge=0, description="Seconds to wait, without `after` for the retrain's end; capped at 300.")
    ] = 0.0


class RetrainListQuery(msgspec.Struct, frozen=True):
    limit: Annotated[int, Meta(ge=1, le=MAX_LIST_LENGTH)] = 20
    model: Annotated[ModelName, Meta(description="List only this model's retrains.")] | None = None


class SnapshotListQuery(msgspec.Struct, frozen=True):
    first: Annotated[SnapshotName, Meta(description="List no older snapshot.")] | None = None
    last: Annotated[SnapshotName, Meta(description="List no newer snapshot.")] | None = None
    pattern: Annotated[str, Meta(max_length=200, description="Orders the names; derived by default.")] | None = None
    model: Annotated[ModelName, Meta(description="Its patterns take precedence over a derived one.")] = DEFAULT_MODEL


class VersionListQuery(msgspec.Struct, frozen=True):
    limit: Annotated[int, Meta(ge=1, le=MAX_LIST_LENGTH)] = 20
    before: Annotated[int, Meta(ge=1, le=MAX_VERSION, description="List only lower versions.")] | None = None
    published: Annotated[bool, Meta(description="List only published versions.")] = False
    model: ModelName = DEFAULT_MODEL


class Route(msgspec.Struct, frozen=True):
    """One operation. In `path`, `{version}` is a positive integer, `{id}` a retrain id and `{digest}` a SHA-256."""

    operation: str
    method: str
    path: str
    access: Access
    summary: str
    response_type: type | None
    """The JSON body of status 200; None for plain text, and `bytes` for a file."""
    request_type: type | None = None
    query_type: type = NoQuery


ROUTES = (
    Route("create_retrain", "POST", "/v1/retrains", Access.OPERATOR,
          "Submit a retrain; the same snapshot and settings name the same one",
          RetrainCreated, RetrainRequest, WriteQuery),
    Route("list_retrains", "GET", "/v1/retrains", Access.READER,
          "List recent retrains", RetrainList, query_type=RetrainListQuery),
    Route("get_retrain", "GET", "/v1/retrains/{id}", Access.READER,
          "Get or long-poll a retrain", RetrainStatus, query_type=RetrainQuery),
    Route("cancel_retrain", "POST", "/v1/retrains/{id}/cancel", Access.OPERATOR,
          "Fail an unfinished retrain", RetrainStatus, query_type=WriteQuery),
    Route("override_gate", "POST", "/v1/retrains/{id}/override", Access.OPERATOR,
          "Publish a rejected retrain's model as a higher version", Model, query_type=WriteQuery),
    Route("list_snapshots", "GET", "/v1/snapshots", Access.OPERATOR,
          "List a range of the snapshots in the root", SnapshotList, query_type=SnapshotListQuery),
    Route("list_versions", "GET", "/v1/models", Access.READER,
          "List one model's versions", VersionList, query_type=VersionListQuery),
    Route("get_published_model", "GET", "/v1/models/published", Access.READER,
          "Get or long-poll the model in service; 204 if none is above `after`",
          Model, query_type=PublishedModelQuery),
    Route("get_latest_model", "GET", "/v1/models/latest", Access.READER,
          "Get or long-poll the newest round's model; 204 if none is above `after`", Model, query_type=ModelQuery),
    Route("revert_model", "POST", "/v1/models/revert", Access.OPERATOR,
          "Republish a version's coefficients as a higher version", Model, VersionRequest, WriteQuery),
    Route("promote_candidate", "POST", "/v1/models/promote", Access.OPERATOR,
          "Publish a candidate's coefficients as a higher version", Model, VersionRequest, WriteQuery),
    Route("reset_watermark", "POST", "/v1/models/reset-watermark", Access.OPERATOR,
          "Let every snapshot that is newer than the published one publish", Model, query_type=ModelWriteQuery),
    Route("delete_model", "DELETE", "/v1/models", Access.OPERATOR,
          "Delete a model's channels, retrains and schedule", ModelDeleted, query_type=ModelDeletionQuery),
    Route("get_model", "GET", "/v1/models/{version}", Access.READER,
          "Get one version's model", Model, query_type=NumberedModelQuery),
    Route("get_coefficients", "GET", "/v1/coefficients/{digest}", Access.READER,
          "Get the coefficient file of an id model; it never changes", bytes),
    Route("prune_coefficients", "POST", "/v1/models/prune", Access.OPERATOR,
          "Remove the coefficient files of old id models", PruneReport, PruneRequest, WriteQuery),
    Route("get_round", "GET", "/v1/rounds/{version}", Access.READER,
          "Get the summary of the round that produced a version", RoundSummary),
    Route("get_schedule", "GET", "/v1/schedule", Access.READER,
          "Get the schedule", ScheduleStatus, query_type=ScheduleQuery),
    Route("set_schedule", "PUT", "/v1/schedule", Access.OPERATOR,
          "Replace the configured schedule", ScheduleStatus, ScheduleSettings, ModelWriteQuery),
    Route("reset_schedule", "DELETE", "/v1/schedule", Access.OPERATOR,
          "Return to the configured schedule", ScheduleStatus, query_type=ModelWriteQuery),
    Route("pause_schedule", "POST", "/v1/schedule/pause", Access.OPERATOR,
          "Pause the schedule, and cancel its unfinished retrains", ScheduleStatus, query_type=ModelWriteQuery),
    Route("resume_schedule", "POST", "/v1/schedule/resume", Access.OPERATOR,
          "Resume a paused schedule", ScheduleStatus, query_type=ModelWriteQuery),
    Route("preload_snapshot", "POST", "/v1/preload", Access.OPERATOR,
          "Have the workers load a snapshot before its retrain", ScheduleStatus, PreloadRequest, WriteQuery),
    Route("get_status", "GET", "/v1/status", Access.READER,
          "Get the leader, the replicas, the workers and the current retrain", ClusterStatus),
    Route("list_models", "GET", "/v1/status/models", Access.READER,
          "List every model with its state, version in service and schedule", ModelList),
    Route("forget_workers", "POST", "/v1/workers/forget", Access.OPERATOR,
          "Stop expecting disconnected workers, and list them", WorkerList, ForgetRequest, WriteQuery),
    Route("suspend_site", "POST", "/v1/sites/suspend", Access.OPERATOR,
          "Train every model without a site's files", SuspendedSites, SiteRequest, WriteQuery),
    Route("resume_site", "POST", "/v1/sites/resume", Access.OPERATOR,
          "Train on a suspended site's files again", SuspendedSites, SiteRequest, WriteQuery),
    Route("change_replicas", "PUT", "/v1/replicas", Access.OPERATOR,
          "Add or remove one replica towards a set", ReplicaSetStatus, ReplicaSetRequest, WriteQuery),
    Route("inspect_replicas", "GET", "/v1/bootstrap", Access.OPERATOR,
          "Ask every replica whether it has a history", BootstrapStatus),
    Route("create_history", "POST", "/v1/bootstrap", Access.OPERATOR,
          "Create the history of a new deployment, unless the response has a `problem`",
          BootstrapStatus, BootstrapRequest),
    Route("get_liveness", "GET", "/healthz", Access.PUBLIC,
          "Status 200 while the process serves requests", Health),
    Route("get_readiness", "GET", "/readyz", Access.PUBLIC,
          "Status 200 if the replica can confirm that it is current, otherwise 503", Health),
    Route("get_openapi_document", "GET", "/v1/openapi.json", Access.PUBLIC,
          "This API's OpenAPI description", dict),
    Route("get_metrics", "GET", "/metrics", Access.READER,
          "Prometheus metrics", None),
)  # fmt: skip
