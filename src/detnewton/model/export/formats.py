"""Export of a model to a file. A format's libraries are imported only when it is used."""

import enum
from pathlib import Path

from detnewton.errors import InputError, format_names
from detnewton.files import write_atomically
from detnewton.model import Model


class ExportFormat(enum.StrEnum):
    JSON = "json"
    ONNX = "onnx"
    SKOPS = "skops"
    """A scikit-learn `LogisticRegression`, stored without pickle."""


def encode_model(model: Model, export_format: ExportFormat) -> bytes:
    """Return the file's content, after checking that it loads and scores as `model` does."""
    if names := [field.name for field in model.id_fields]:
        raise InputError(
            f"format {export_format} cannot hold the id fields {format_names(names)} in one file: "
            "export with --format json --output FILE, and score with detnewton.Model or `detnewton predict`"
        )
    try:
        match export_format:
            case ExportFormat.JSON:
                return model.encode_json()
            case ExportFormat.ONNX:
                from detnewton.model.export.onnx_graph import encode_onnx

                return encode_onnx(model)
            case ExportFormat.SKOPS:
                from detnewton.model.export.scikit_learn import encode_skops

                return encode_skops(model)
    except ModuleNotFoundError as error:
        raise InputError(
            f"format {export_format} needs the module {error.name}: install detnewton with its `export` extra"
        ) from error


def export_model(model: Model, export_format: ExportFormat, path: Path) -> None:
    if export_format == ExportFormat.JSON:
        model.save(path)
    else:
        write_atomically(path, encode_model(model, ExportFormat(export_format)))
